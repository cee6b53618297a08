# Each half of four control voters started its own generation

**Found by** a model testing 36c216c on real processes. That commit was an attempt to fix [a short control group](bug-retirement-leaves-few-control-voters.md), and was in no release.

**How it showed.** After one power loss, two voters started with empty mount points, and after the next the other two did. Acknowledged commands were lost, and the nodes had different access keys.

**Cause.** A half has every entry of its generation, but cannot know whether the other half has started a later one.

**Fix.** The commit is undone. Two of four voters wait for an override again.

**Test.** `TestKnownIssueRetirementLeavesTooFewControlVoters` fails if two of four voters recover by themselves.
