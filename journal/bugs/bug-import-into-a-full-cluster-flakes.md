# The test of an import into a full cluster failed in about one of 50 runs

**How it showed.** A minute after the start, the import's status was `running` instead of stalled. Once, the test also hung after a failed assertion. 150 runs on f5cd6ea passed.

**Cause.** A trace of each attempt showed that the status was true. After the first refusal, repair frees some space, and the key that is being retried succeeds, up to 15 s later. In the failed run one did so after 52 s.
Which change has made such late successes likelier was not found.

**Fix.** The test now counts the stored versions by a listing. It requires the stalled status from 25 s after the last one, and measures its minute once none has been stored for a minute.

The hang was a bug of the importer: a new worker waited for the throttle while it held the service's mutex. That wait is short in real time, but simulated time stops while a goroutine waits for a mutex. It has no test of its own.
