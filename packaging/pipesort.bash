# Bash completion for pipesort. Commands and options come from the program's own help, so they cannot become stale.
# shellcheck shell=bash

_pipesort() {
  local current=${COMP_WORDS[COMP_CWORD]} command=("$1") help word candidates
  help=$("$1" --help)
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    if _pipesort_list_commands "$help" | grep -qxF -- "$word"; then
      command+=("$word")
      help=$("${command[@]}" --help)
    fi
  done
  if [[ $current == -* ]]; then
    candidates=$(grep -oP '^  (-\w,)?\K--[\w-]+' <<<"$help")
  else
    candidates=$(_pipesort_list_commands "$help")
  fi
  mapfile -t COMPREPLY < <(compgen -W "$candidates" -- "$current")
}

_pipesort_list_commands() {
  sed -n '/^Subcommands:/,/^$/s/^  \([a-z-]\+\).*/\1/p' <<<"$1"
}

complete -o default -F _pipesort pipesort
