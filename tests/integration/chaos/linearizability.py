"""Decides whether the operations on one dataset name could have taken effect one at a time."""

from dataclasses import dataclass

ABSENT = "absent"
PRESENT = "present"
ANY = "any"


@dataclass(frozen=True)
class Transition:
    """An atomic step at some time in [start, end]. The state of a name is ABSENT or the digest of its records."""

    start: float
    end: float
    # ANY, PRESENT or a state.
    required_state: str
    # None leaves the state unchanged.
    new_state: str | None = None
    # The client did not learn whether the step happened.
    is_optional: bool = False
    # The step is also possible in the state ABSENT.
    outlives_removal: bool = False

    def is_enabled(self, state):
        if state == ABSENT:
            return self.required_state in (ANY, ABSENT) or self.outlives_removal
        return self.required_state in (ANY, PRESENT, state)

    def get_next_state(self, state):
        return self.new_state or state


def find_impossible_transition(transitions):
    """Returns the first transition, by end time, that no order explains, or None.

    A configuration is a state and the set of open transitions that have taken effect. Each end discards the
    configurations in which its transition cannot have taken effect.
    """
    starts = [(transition.start, False, index) for index, transition in enumerate(transitions)]
    ends = [(transition.end, True, index) for index, transition in enumerate(transitions)]
    configurations = {(ABSENT, frozenset())}
    open_transitions = {}
    for _, is_end, index in sorted(starts + ends):
        if not is_end:
            open_transitions[index] = transitions[index]
            continue
        configurations = {
            (state, applied - {index})
            for state, applied in expand_configurations(configurations, open_transitions)
            if index in applied or transitions[index].is_optional
        }
        if not configurations:
            return transitions[index]
        del open_transitions[index]
    return None


def expand_configurations(configurations, open_transitions):
    """Returns all configurations that further open transitions can reach."""
    reached, pending = set(configurations), list(configurations)
    while pending:
        state, applied = pending.pop()
        for index, transition in open_transitions.items():
            successor = (transition.get_next_state(state), applied | {index})
            if transition.is_enabled(state) and index not in applied and successor not in reached:
                reached.add(successor)
                pending.append(successor)
    return reached
