# Bugs found by S3 clients and ceph/s3-tests

| Symptom | Cause | Fix |
|---|---|---|
| A listing returned 503 while another client created a bucket. The clients' retries hid it; the node's log showed it. | The gateway had a newer settings revision than a set. Single-key calls retried that error, and listings did not. | Listings retry it. `TestRequestsSucceedWhileOtherBucketsChange` lists with a client that does not retry. |
| A request with an empty `x-amz-date` was accepted. | An empty header was treated as absent, so `Date` was used. | Presence decides which header holds the time. |
| A 404 for an absent key had no `x-amz-delete-marker: false`. | It was sent only for markers. | It is sent for both. |
