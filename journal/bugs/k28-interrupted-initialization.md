# K28: A new worker that died between two markers needed an operator

**Found by.** A reading of the code, for the list of known bugs.

**Symptom.** After the restart, the disks without a marker counted as unmounted.

**Cause.** Only the process knew that the worker was new. It also removed an operator's `initialize` before it wrote the marker.

**Fix.** A new worker first creates `initialize` on all of its disks, and removes each after that disk's marker.

**Cost.** Two more syncs for each disk, at the first start.

**Test.** `WorkerStartTest.InitializationContinuesAfterACrashBetweenTwoMarkers`.
