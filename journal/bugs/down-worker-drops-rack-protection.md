# With a worker down, a replacement drops rack protection

**Found by.** A tester of the fixes, which is a model.

**Symptom.** On 17 workers in 8 racks, one of them down, a merge replaced a history that survived a rack by one that did
not.

The same happened without a fault on four racks, where default parity replaced replicas, and in `put` and `generate`. An
independent tester of the core, which is a model, showed it with replicas on two racks of two workers, one of them down.

**Cause.** Rack protection was required only where the live workers could give it in nearly the same space.

**Fix.** A replacement of a dataset that survives a rack gets `keeps_rack_protection` in its header, and passes that on.
Its parity groups then have at most two columns in a rack however narrow they become, and its replicas cross racks of up
to 75% of the live workers. Rounds, reservations, the commit and repairs all follow that field. If the output still does
not survive a rack while the old dataset does, the job fails. A cluster with over 60% of its workers in one rack has no
rack protection, as before.

Failing whenever wide groups are impossible would let one dead worker fail every merge. Keeping replicas would not help a
history that has parity already.

**Cost.** Such a history has 33% of parity on four racks and 100% on two, and its parity always crosses the uplinks.
`put`, `import` and `generate` may encode it twice. The header has a new field.

**Tests.** test_replacement_racks.py.

## Residues and regressions of that fix

**Found by.** An independent tester of the sort's fixes, which is a model.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A merge during a drain, or beside a worker without `rack`, ended rack protection for good | The field was cleared whenever the workers of the moment allowed no protection | It is always inherited. `check_rack_protection` refuses a job that would lose what the old dataset has |
| With a rack down, a replacement that asked for fewer replicas failed | The commit required the previous tolerance | It requires the lower of that and the request |
| A merge failed if failure domains spanned racks | Parity has no layout for them | A default sort keeps the replicas. A request for parity is refused at once |
| A replacement failed after up to 32 encodings if a rack had full disks | Admission counted domains, not racks | The same check, without the full disks. An encoding is not repeated for racks that have no room |
| A load with `--parity` failed late for space | Only the sort knew of narrow groups | Loads set the field at their start, and reserve for that parity |

Counting the workers without `rack` as one more rack would let the job succeed, but a group could then have three columns
in the rack in which they really stand. Parity across domains that span racks would need other rings: they are built from
sets of whole domains, of which a rack may touch only two.

**Cost.** Such a replacement is refused until the worker has its `rack`, or the drain has moved the old dataset. If a rack
has grown beyond 75% for good, the history needs a new name or one sort with `--replicas 1`. The first replacement of a
dataset still gets no rack protection beside a rack of over 60%, where only small datasets survive one, by chance.

**Tests.** test_replacement_racks.py.

## Residues and regressions of the admission check

**Found by.** Another independent tester of the sort's fixes, which is a model.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Where failure domains span racks, a merge during a rack's outage ended rack protection for good, and one with a failover in its sample failed | The choice of replicas counted only the workers that accepted data, of which a new leader has none | It counts all known workers that have a rack |
| A replacement was refused while a running job had reserved the space of one rack | The check threw before the reservation, which alone lets a job wait | The job keeps those disks in its plan, and the reservation decides |
| A merge beside a worker without `rack` was refused although any placement survives | The missing rack was checked first | It is checked second |
| After one rack had grown beyond 75%, the refusal named no remedy | | The error and the manual name it |

**Cost.** The refusal for a full rack lists the short disks, and no longer mentions racks.

**Tests.** test_replacement_racks.py.

## The first replacement after one rack had grown

**Found by.** The same tester.

**Symptom.** If one rack had grown beyond 60% since a dataset was loaded, or half of the workers had no `rack`, its first
replacement lost the protection that `ls` showed.

**Cause.** In such a cluster, every survival of a rack counted as an accident.

**Fix.** Each publication and change of placement sets `had_balanced_racks` in the header if the racks are even enough
then. Such a dataset passes on its protection whatever the racks have become, or its replacement is refused.

**Cost.** A new header field. A dataset that was written while a part of a large rack was draining also starts the
protection, with its narrow parity.

**Still open.** A small job takes its few workers from different racks, so its output survives one in any cluster. If it
passed that on, a history that starts small beside a rack of over 75% would be refused from its second night, and below that
it would have parity as large as its data for good. The holders do not tell the two kinds apart either, since both are
spread evenly. Datasets of 0.4.1 lack the field until a repair changes them, and so count as accidents.

**Tests.** `test_first_replacement_keeps_rack_protection_after_one_rack_has_grown` and
`test_first_replacement_is_refused_if_new_workers_prevent_rack_protection` failed without the fix. Expected failure:
`test_small_dataset_beside_a_large_rack_stays_protected`. So is `test_first_replacement_after_the_upgrade_keeps_rack_protection`,
on an archive that 0.4.1 wrote before one of two racks doubled: its first merge succeeds, and no longer survives a rack.

## An outage beside a large rack made each replacement fail

**Found by.** An independent tester of that fix, which is a model. It was a regression.

**Symptom.** On the racks `aaaab`, three workers of `a` were down or draining during a `put` or a repair. After their return,
each replacement exited with 3.

**Cause.** `had_balanced_racks` was also set if only the workers that accepted data were balanced.

**Fix.** Workers that are down count. [A later fix](outage-in-a-large-rack-drops-protection.md) limits that to racks of over 75%.

**Still open.** Draining workers do not count, since their return is the growth of a rack that the tests above require to keep
the protection. Counting them would bring back its silent loss, which is worse than a refusal that names its cause.

**Test.** `test_dataset_written_without_a_part_of_a_large_rack_can_be_replaced`. Its case `outage` fails without the fix, and
`drain` is the expected failure.

## Racks with unequal free space

**Found by.** An independent tester of the previous fix, which is a model.

**Symptom and cause.** `import --parity --replace` copied everything and then failed if one rack lacked room for its parity. That fix
had left the decision to the reservation, and an import reserved only its data.

**Fix.** The import reserves the parity too, as `generate` does (`test_load_is_refused_early_if_one_rack_lacks_space_for_its_parity`).

A replacement was also refused instead of waiting for a rack's reserved space if another disk was full, because `check_rack_protection`
returned that disk to the plan too. It now returns only the disks of racks without any other space.

A `put` with second replicas reserved no parity, and failed after its upload. Each disk now reserves the larger of its part of the upload and
its part of the encoded dataset. Their sum would refuse puts that fit, because the second replicas are optional.
