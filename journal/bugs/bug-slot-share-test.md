# A rebalance test failed in one run of 50

**Found by:** a model running the tests of the control group. The released commit fails it too: 11 of 605 runs.

**How it showed:** `TestFullPoolIsRebalancedAndRetired` found a pool's slot count 21 to 28% away from a third, and allowed 20%.

**Cause:** The test was wrong. A rebalance divides stored bytes, and the hash key is random, so the number of slots that hold a third of 260
objects varies. Over 600 runs it differed from a third by up to 27%, while the pools' version counts differed by at most 9%.

**Fix:** The test now requires each pool's version count, which it did not check before, to be within 20% of a third, and its slot count
within 45%. One of the 11 failures had another message, whose output was not kept. It did not recur in 960 further runs.
