# Not reproduced: staged tails lose their protection from 26 data shards on

**Suspected by** a model reading the code. A stripe of such a set is nearly as long as the transport's limit.

**Tried.** In process: bodies were staged, their writer crashed, m members were lost, and a repair ran. With SSDs, every body was then read without m further members.
The lost members returned empty, and after another repair every body was read without m others.

| Journals | Codes | Bodies | Result |
|---|---|---|---|
| on SSDs | 26+6, 26+2, 30+2, 31+1 | 60 KB, 400 KB, 3 MB; 40 to 60 MB in all | every byte was read |
| on SSDs, and on the drives | 26+6, 30+2 | 15 KB, 60 KB, 66 KB, 8 MiB; 60 to 168 MB in all | the same |

**Not tried.** More than m members down while a whole stripe is staged again.

**Test.** `TestStagedBodiesOfAWideSetKeepTheirProtection`.
