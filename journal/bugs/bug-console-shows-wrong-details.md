# The console showed another run's report, and three wrong details

**Found by** a model testing the console in a real browser.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `#run=2` and `#run=999` showed the newest report. | A run was looked up only among the last ten. | Any selection is looked up, and an unknown one is named. | `TestURLOfARunShowsThatRunOrSaysThatItIsUnknown` |
| A viewer read object names in a backlog's error, and in the problem that repeats it. | Only the lists of failures were withheld. | Errors name objects with `%q`, so quoted text is removed for every key that is no admin. That also hides quoted URLs. | `TestViewerSeesNoObjectNameInABacklogsError`, `TestViewerSeesTheClusterWithoutItsObjects` |
| A key with a prefix saw it in buckets that do not exist. | The page sent no request above the key's prefixes. | It lists one entry of them first. | `TestObjectBrowserActsOnlyOnWhatItShows` |
| A rebuild's "written" included earlier rebuilds. | The counter began with the set's leader. | It starts again with the first write after a poll that found no repair work. | `TestRepairedBytesOmitEarlierRebuilds` |
