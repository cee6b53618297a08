# An import from a source behind nginx with `expires` never finished

**Found by** a model reading [the comparison of headers](bug-import-finishes-with-differences.md).

**Cause.** nginx computes `Expires` or `max-age` from the time of each response. Every pass saw a changed header and copied the version again, and `import finish` needs a pass without a change.

**Fix.** Those two values are not compared if the response shows that they follow its `Date`: `Expires` is `Date` plus `max-age`, or it has passed and has advanced under `no-cache`.
Other directives and fixed dates are still compared. A second request a second later would find any changing header, but costs that second for each version.

**Cost.** The copy keeps the proxy's values, which hide the version's own. A real change of `Expires` to a later past date, under `no-cache`, is missed.

**Test.** `TestHeadersThatAProxyDerivesFromItsClockAreNoChange`.
