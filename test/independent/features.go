package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// watchedBuckets have versioning throughout the load. They send events, and are replicated.
var watchedBuckets = []string{"versioned", lockedBucket, historiesBucket}

// notification is one event that the webhook has acknowledged.
type notification struct {
	Name, Key, VersionID, Sequencer string
}

// configureEvents starts a webhook that records the events of watchedBuckets, and fails one request in twenty.
func (r *stressRun) configureEvents() error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	go func() { log.Print(http.Serve(listener, http.HandlerFunc(r.client.recorder.receiveNotifications))) }()
	if err := r.requireCommands("target add recorder --webhook http://" + listener.Addr().String()); err != nil {
		return err
	}
	const document = `<NotificationConfiguration><QueueConfiguration><Queue>arn:aws:sqs:us-east-1:000000000000:recorder</Queue>
<Event>s3:ObjectCreated:*</Event><Event>s3:ObjectRemoved:*</Event></QueueConfiguration></NotificationConfiguration>`
	err = runOnEach(watchedBuckets, func(bucket string) error {
		_, err := r.client.requireSuccess(buildVersionRequest(http.MethodPut, bucket, "", "notification", document))
		return err
	})
	r.client.recorder.appendEvent(event{WatchTime: getTime()})
	return err
}

func (r *recorder) receiveNotifications(writer http.ResponseWriter, request *http.Request) {
	var message struct {
		Records []struct {
			EventName string
			S3        struct {
				Bucket struct{ Name string }
				Object struct{ Key, VersionID, Sequencer string }
			}
		}
	}
	if json.NewDecoder(request.Body).Decode(&message) != nil || rand.IntN(20) == 0 {
		writer.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	for _, record := range message.Records {
		object := record.S3.Object
		key, _ := url.QueryUnescape(object.Key) // An empty key matches no change.
		r.appendEvent(event{Notification: &notification{record.EventName, record.S3.Bucket.Name + "/" + key, object.VersionID, object.Sequencer}})
	}
}

// waitForEvents returns when the target has no backlog.
func (r *stressRun) waitForEvents() error {
	for startTime := time.Now(); ; time.Sleep(time.Second) {
		var targets []struct{ Backlog int64 }
		output := r.runCommand("target list").Output
		if json.Unmarshal([]byte(output), &targets) == nil && len(targets) == 1 && targets[0].Backlog == 0 {
			return nil
		}
		if time.Since(startTime) > recoveryTimeout {
			return fmt.Errorf("the backlog of events has lasted for %s: %s", recoveryTimeout, output)
		}
	}
}

func (r *stressRun) configureSecondSite() error {
	if !r.hasSecondSite {
		return nil
	}
	remote := r.connectToRemote()
	err := errors.Join(remote.client.createLockedBucket(lockedBucket), r.addPrimarySite(),
		r.requireCommands("site add remote --access-key "+r.client.credentials.AccessKeyID+" --url "+r.remote.getEndpoint()))
	return errors.Join(err, runOnEach(watchedBuckets, func(bucket string) error {
		err := remote.client.configureBucket(bucket, versioningEnabled)
		if err == nil {
			_, err = r.client.requireSuccess(buildVersionRequest(http.MethodPut, bucket, "", "replication",
				`<ReplicationConfiguration><Role>arn:aws:iam::000000000000:role/remote</Role><Rule><Status>Enabled</Status>
<Destination><Bucket>arn:aws:s3:::`+bucket+`</Bucket></Destination></Rule></ReplicationConfiguration>`))
		}
		return err
	}))
}

func (r *stressRun) addPrimarySite() error {
	return r.connectToRemote().repeatCommand(
		"site add primary --access-key " + r.client.credentials.AccessKeyID + " --url " + strings.Join(*r.client.endpoints.Load(), ","))
}

// connectToSecondSite returns a client whose operations are recorded.
func (r *stressRun) connectToSecondSite() *client {
	c := r.connectToRemote().client
	c.recorder, c.isReplica = r.client.recorder, true
	return c
}

// injectPromotions lets the second site serve the long histories for some seconds. Servers are killed during each change of roles.
func (r *stressRun) injectPromotions() error {
	if !r.hasSecondSite {
		return nil
	}
	promoteSite := func(site operator, c *client) error {
		r.histories.siteGate.Lock()
		defer r.histories.siteGate.Unlock()
		var group errgroup.Group
		group.Go(func() error {
			return site.repeatCommand("replication promote " + historiesBucket + chooseOne("", " --compare-later"))
		})
		time.Sleep(rand.N(time.Second))
		err := errors.Join(killServers(r.chooseTolerated(), "kill"), r.healCluster(), group.Wait())
		r.histories.clients = []*client{c}
		return err
	}
	if err := r.addPrimarySite(); err != nil {
		return err
	}
	return errors.Join(holdFault(promoteSite(r.connectToRemote(), r.connectToSecondSite())), promoteSite(r.operator, r.client))
}

// auditSecondSite adds the replica's answers to the history, where they must equal those of the primary.
func (r *stressRun) auditSecondSite() error {
	if !r.hasSecondSite {
		return nil
	}
	replica := r.connectToSecondSite()
	return errors.Join(r.addPrimarySite(), runOnEach(watchedBuckets, func(bucket string) error {
		if err := r.requireCommands("replication status "+bucket+" --wait", "replication compare "+bucket); err != nil {
			return err
		}
		replica.auditBucket(bucket)
		return nil
	}))
}

// changeAccess creates keys, denies and allows them by a bucket policy, and revokes them. After each change it asks random nodes.
// Each key has a bucket of its own, because a change with an unknown outcome may apply later.
func (r *stressRun) changeAccess(ctx context.Context) {
	secretFile := filepath.Join(r.outputDirectory, "secret-key")
	if err := os.WriteFile(secretFile, []byte(r.client.credentials.SecretAccessKey), 0o600); err != nil {
		log.Print(err)
	}
	for index := 0; ctx.Err() == nil; index++ {
		time.Sleep(time.Second)
		accessKey, bucket := fmt.Sprintf("CHANGINGKEY%05d", index), fmt.Sprint("guarded-", index)
		if r.client.configureBucket(bucket, versioningOff) != nil || r.runCommand("key create "+accessKey+" --secret-key-file "+secretFile).ExitCode != 0 {
			continue
		}
		if _, err := r.client.requireSuccess(request{method: http.MethodPut, path: bucket + "/key"}); err != nil {
			continue // A GET of a missing key gets 404 despite the policy.
		}
		user := newClient(nil, accessKey, r.client.credentials.SecretAccessKey, r.client.recorder)
		probeAccess := func(kind string) {
			_ = runOnEach(shuffleItems(*r.client.endpoints.Load())[:3], func(endpoint string) error { // It returns no error.
				o := &operation{Kind: kind, Endpoint: endpoint, Key: bucket + "/key"}
				user.recordOperation(o, func() {
					user.sendRequest(o, request{method: chooseOne(http.MethodGet, http.MethodPut), path: o.Key})
				})
				return nil
			})
		}
		probeAccess(kindAllowed)
		for _, step := range []struct{ key, kind string }{{"key", kindDenied}, {"other", kindAllowed}, {"k*", kindDenied}, {"another", kindAllowed}} {
			policy := `{"Version": "2012-10-17", "Statement": [{"Effect": "Deny", "Principal": "*", "Action": ["s3:GetObject", "s3:PutObject"],
"Resource": "arn:aws:s3:::` + bucket + "/" + step.key + `"}]}`
			o := &operation{Endpoint: r.client.chooseEndpoint()}
			if r.client.sendRequest(o, buildVersionRequest(http.MethodPut, bucket, "", "policy", policy)); !o.isSuccess() {
				break
			}
			probeAccess(step.kind)
		}
		if r.runCommand("key revoke "+accessKey).ExitCode == 0 {
			probeAccess(kindDenied)
		}
		user.transport.CloseIdleConnections()
	}
}
