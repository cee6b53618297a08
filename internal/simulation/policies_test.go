package simulation

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/bench/s3client"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/iam"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/sts"
	"github.com/poolstore/poolstore/internal/wait/waittest"
)

const (
	policyRoundCount = 6
	policyBucket     = "policies"
)

// TestPolicyChanges allows and denies access in each way, during faults and moves, while some nodes
// cannot learn of it. Once a change is acknowledged, no node may answer by the previous one.
func TestPolicyChanges(t *testing.T) { runSeeds(t, "simulation-policies", runPolicySeed) }

func listPolicyMutations() []mutation {
	const served, denied = `has served \S+ although that is denied`, `has denied \S+ although that is allowed`
	return []mutation{
		{"set ignores a newer bucket policy", []edit{{"settings", `bucket.AccessRevision > revision`, "false"}}, served},
		{"set ignores a newer principal", []edit{{"settings", `found.revision > revision`, "false"}}, served},
		{"set ignores an issuer", []edit{{"settings", `\{principal, issuer\}`, "{principal}"}}, served},
		{"gateway denies without confirmation", []edit{{"s3api", `if wasConfirmed \|\|`, "if wasConfirmed || true ||"}}, denied},
		{"set accepts an earlier policy", []edit{{"settings", `own\.Revision > restoredRevision`, "false"}}, served},
		{"lost policy is not replaced", []edit{{"settings", `"Effect": "Deny", "Action"`, `"Effect": "Allow", "Action"`}}, served},
		{"logged traffic is sent again", []edit{{"usage", `m.batch.Rows = nil`, ""}}, `the traffic is miscounted`},
	}
}

// policySubject is a principal whose access one kind of change switches.
type policySubject struct {
	name        string
	credentials s3client.Credentials
	token       string
	// setAccess returns nil if the change is acknowledged.
	setAccess func(entry *server, isAllowed bool) error
}

type policyScenario struct {
	*settingsScenario
	issuerCount int
	sentCounts  map[string]int64 // by subject
}

func runPolicySeed(t *testing.T, seed uint64, logger *slog.Logger) {
	ctx, cancel := context.WithCancel(t.Context())
	s := &policyScenario{sentCounts: map[string]int64{}, settingsScenario: &settingsScenario{operator: &operator{cluster: newCluster(ctx, t, seed, logger)}}}
	defer s.shutDown(cancel)
	s.createCluster(seed)
	s.executeUntilApplied(control.Request{Kind: control.KindThrottle})
	s.completeRun(control.Request{Kind: control.KindRebalanceStart})
	require.NoError(t, s.sendRequest(s.servers[0], getAdminKey(), s3client.Request{Method: http.MethodPut, Bucket: policyBucket}, ""))
	require.NoError(t, s.sendRequest(s.servers[0], getAdminKey(), s3client.Request{Method: http.MethodPut, Bucket: policyBucket, Key: "stored"}, "body"))
	subjects := []*policySubject{s.newBucketSubject(), s.newKeySubject(), s.newRoleSubject(), s.newIssuerSubject()}
	checkedCount := 0
	for round := range policyRoundCount {
		subject := subjects[(int(seed)+round)%len(subjects)]
		// A revoked issuer is never allowed again.
		checkedCount += s.runPolicyRound(subject, subject.name != "issuer" && s.random.IntN(3) == 0)
	}
	s.executeUntilApplied(control.Request{Kind: control.KindThrottle})
	s.waitForRun()
	s.checkCommands()
	s.checkTraffic(subjects[1])
	checkedCount += s.loseDenial(subjects[seed%uint64(len(subjects))])
	s.waitUntilRedundant()
	s.logf("passed with %d answers checked: %s", checkedCount, s.auditWithoutRedundancy())
}

// runPolicyRound returns the number of answers that it has checked.
func (s *policyScenario) runPolicyRound(subject *policySubject, isAllowed bool) (checkedCount int) {
	s.waitUntil("the previous access is set", func() error { return subject.setAccess(s.drawServer(), !isAllowed) })
	checkedCount = s.probeAccess(subject, !isAllowed)
	if s.random.IntN(2) == 0 {
		s.sendRandomCommand()
	}
	entry, leaders := s.cutOffFromControlGroup()
	s.injectRandomFaults(s.random.IntN(2))
	err := subject.setAccess(entry, isAllowed)
	s.logf("access of %s set to %t: error %v", subject.name, isAllowed, err)
	if err == nil {
		checkedCount += s.probeAccess(subject, isAllowed)
		s.crash(leaders...)
		s.injectRandomFaults(s.random.IntN(2))
		time.Sleep(s.drawDuration(10 * time.Second))
		checkedCount += s.probeAccess(subject, isAllowed)
	}
	s.endFaults()
	s.inFlight.Wait()
	s.waitUntilHealthy()
	return checkedCount
}

// loseDenial overrides the control group from a copy in which subject is still allowed. It returns the number of answers that it has checked.
// The policy that replaces a bucket's lost one would deny the other subjects too, so each seed takes one.
func (s *policyScenario) loseDenial(subject *policySubject) (checkedCount int) {
	setAccess := func(isAllowed bool) {
		s.waitUntil("the access is set", func() error { return subject.setAccess(s.drawServer(), isAllowed) })
	}
	setAccess(true)
	s.rollBackControlGroup(func() { setAccess(false) })
	s.logf("the denial of %s is lost", subject.name)
	s.injectRandomFaults(s.random.IntN(2))
	checkedCount = s.probeAccess(subject, false)
	s.endFaults()
	s.inFlight.Wait()
	s.waitUntilHealthy()
	s.waitUntil("every server denies", func() error { return waittest.Check(s.probeAccess(subject, false) == len(s.servers)) })
	setAccess(true)
	return checkedCount + len(s.servers) + s.probeAccess(subject, true)
}

// probeAccess sends one request to each server, because the first would bring a stale one up to date.
func (s *policyScenario) probeAccess(subject *policySubject, isAllowed bool) (checkedCount int) {
	var probes sync.WaitGroup
	for _, entry := range s.servers {
		request := []s3client.Request{{Method: http.MethodGet, Key: "stored"}, {Method: http.MethodPut, Key: entry.name},
			{Method: http.MethodGet, Query: []s3client.Field{{Name: "versions"}}}, {Method: http.MethodHead}}[s.random.IntN(4)]
		if request.Bucket = policyBucket; subject.token != "" {
			request.Headers = []s3client.Field{{Name: "x-amz-security-token", Value: subject.token}}
		}
		s.sentCounts[subject.name]++
		probes.Go(func() {
			_, err := s.exchange(entry, clustermap.AccessKey{ID: subject.credentials.AccessKey, Secret: subject.credentials.SecretKey}, request, "")
			switch status := s3client.GetStatus(err); {
			case err == nil && !isAllowed:
				s.test.Errorf("%s has served %s although that is denied: %+v", entry.name, subject.name, request)
			case status/100 == 4 && (isAllowed || status != http.StatusForbidden):
				s.test.Errorf("%s has denied %s although that is allowed: %+v: %v", entry.name, subject.name, request, err)
			case err == nil || status == http.StatusForbidden:
				s.mutex.Lock()
				defer s.mutex.Unlock()
				checkedCount++
			}
		})
	}
	probes.Wait()
	return checkedCount
}

// checkTraffic requires that no fault has made a request count twice, and that those without a fault all count.
func (s *policyScenario) checkTraffic(subject *policySubject) {
	countRequests := func() (requestCount int64) {
		s.waitUntil("every node has reported its traffic", func() error {
			gateway := s.findNewestNode(0)
			if failedNodes := gateway.GetServices().Meter.FlushCluster(s.ctx); len(failedNodes) > 0 {
				return fmt.Errorf("%v have not", failedNodes)
			}
			report, err := gateway.GetAgent().GetTraffic(s.ctx, control.TrafficQuery{Bucket: policyBucket})
			for _, row := range report.Rows {
				if row.Principal == subject.name {
					requestCount = row.Requests
				}
			}
			return err
		})
		return requestCount
	}
	s.waitUntil("access is allowed", func() error { return subject.setAccess(s.drawServer(), true) })
	countBefore, sentBefore := countRequests(), s.sentCounts[subject.name]
	servedCount := s.probeAccess(subject, true)
	addedCount := countRequests() - countBefore
	if countBefore > sentBefore || addedCount < int64(servedCount) || addedCount > int64(len(s.servers)) {
		s.test.Errorf("the traffic is miscounted: %d of %d requests, and then %d for %d that were served", countBefore, sentBefore, addedCount, servedCount)
	}
}

func formatAccessPolicy(isAllowed bool, elements string) string {
	return fmt.Sprintf(`{"Statement":{"Effect":%q,"Action":"s3:*","Resource":"*"%s}}`, map[bool]string{true: "Allow", false: "Deny"}[isAllowed], elements)
}

func (s *policyScenario) parseAccessPolicy(isAllowed bool) *iam.Policy {
	policy, err := iam.Parse(formatAccessPolicy(isAllowed, ""))
	require.NoError(s.test, err)
	return policy
}

func (s *policyScenario) createSubjectKey(name string, permission clustermap.Permission) *policySubject {
	s.executeUntilApplied(control.Request{Kind: control.KindKeyCreate, Key: clustermap.AccessKey{ID: name, Secret: secretKey, Permission: permission}})
	return &policySubject{name: name, credentials: s3client.Credentials{AccessKey: name, SecretKey: secretKey}}
}

func (s *policyScenario) newBucketSubject() *policySubject {
	subject := s.createSubjectKey("bucket-policy", clustermap.PermissionNone)
	subject.setAccess = func(entry *server, isAllowed bool) error {
		return s.sendRequest(entry, getAdminKey(), s3client.Request{Method: http.MethodPut, Bucket: policyBucket, Query: []s3client.Field{{Name: "policy"}}},
			formatAccessPolicy(isAllowed, `,"Principal":{"AWS":"`+iam.UserARNPrefix+subject.name+`"}`))
	}
	return subject
}

func (s *policyScenario) newKeySubject() *policySubject {
	subject := s.createSubjectKey("key-policy", clustermap.PermissionNone)
	subject.setAccess = func(entry *server, isAllowed bool) error {
		return s.sendThrough(entry, s.newCommand(s.buildRequest(settings.SetKeyPolicy{ID: subject.name, Policy: s.parseAccessPolicy(isAllowed)})))
	}
	return subject
}

func (s *policyScenario) newRoleSpec(name string, isAllowed bool) settings.RoleSpec {
	return settings.RoleSpec{Name: name, Policy: s.parseAccessPolicy(isAllowed), MaxSessionSeconds: int64(settings.MaxSessionDuration.Seconds())}
}

// beginSession gives subject a session of the role with its name.
func (s *policyScenario) beginSession(subject *policySubject, keyID string) {
	s.executeUntilApplied(s.buildRequest(settings.CreateRole{RoleSpec: s.newRoleSpec(subject.name, true)}))
	s.waitUntil("a session begins", func() error {
		agent := s.getAgent()
		if err := agent.Sync(s.test.Context()); err != nil {
			return err
		}
		current := agent.GetSettings()
		issued, err := sts.AssumeRole(current, auth.Principal{Key: current.GetKey(keyID)}, nil,
			&sts.Request{RoleName: subject.name, SessionName: "simulation", Duration: settings.MaxSessionDuration}, time.Now())
		require.NoError(s.test, err)
		subject.credentials, subject.token = s3client.Credentials{AccessKey: issued.AccessKeyID, SecretKey: issued.Secret}, issued.Token
		return nil
	})
}

func (s *policyScenario) newRoleSubject() *policySubject {
	subject := &policySubject{name: "role-policy"}
	s.beginSession(subject, accessKey)
	subject.setAccess = func(entry *server, isAllowed bool) error {
		return s.sendThrough(entry, s.newCommand(s.buildRequest(settings.UpdateRole{RoleSpec: s.newRoleSpec(subject.name, isAllowed)})))
	}
	return subject
}

func (s *policyScenario) newIssuerSubject() *policySubject {
	subject := &policySubject{name: "issuer"}
	subject.setAccess = func(entry *server, isAllowed bool) error {
		if !isAllowed {
			return s.sendThrough(entry, s.newCommand(control.Request{Kind: control.KindKeyRevoke, Name: fmt.Sprint("issuer-", s.issuerCount)}))
		}
		s.issuerCount++
		s.beginSession(subject, s.createSubjectKey(fmt.Sprint("issuer-", s.issuerCount), clustermap.PermissionAdmin).name)
		return nil
	}
	return subject
}
