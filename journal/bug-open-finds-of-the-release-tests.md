# Open finds of the last tests of 0.5.0

Independent testers, which are models, found these in the last fixes. No fix was tried, and none has a test in this repository.

| Find | Likely cause |
| --- | --- |
| A `put --replicas 3` was refused once, at a load average above 100 | Four of six workers had not registered within `failure_timeout` of 3 s after a failover from a paused leader. Why is unknown |
