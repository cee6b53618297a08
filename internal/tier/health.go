package tier

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// ProbeObjectName names an object, under the cluster's ID, that never exists.
const ProbeObjectName = "health-probe"

// ErrUnresponsive means that a request has timed out, or was not sent because others have.
var ErrUnresponsive = fmt.Errorf("no response within %v", responseTimeout)

// health is what one node knows about one tier. A failed request proves nothing by itself, so it only
// asks for a probe, whose result is the verdict.
type health struct {
	needsProbe atomic.Bool
	// isUnresponsive is true from a timeout until the next response. A tier that refuses
	// requests quickly holds nobody's resources, so that is not counted.
	isUnresponsive atomic.Bool
	trialCount     atomic.Int32 // requests in flight that began while isUnresponsive
	lastProbeTime  time.Time    // used by the probing goroutine alone
}

// beginProbe reports whether a probe is due, and if so counts it as sent. Its failure asks for the next.
func (h *health) beginProbe(isProber bool) bool {
	isDue := h.needsProbe.Swap(false) || isProber && time.Since(h.lastProbeTime) >= probeInterval
	if isDue {
		h.lastProbeTime = time.Now()
	}
	return isDue
}

// awaitResponse runs request, and calls cancel if that has not returned within responseTimeout.
func (h *health) awaitResponse(ctx context.Context, cancel context.CancelFunc, request func() error) error {
	if h.isUnresponsive.Load() {
		defer h.trialCount.Add(-1)
		if h.trialCount.Add(1) > maxTrialRequests {
			return ErrUnresponsive
		}
	}
	timer := time.AfterFunc(responseTimeout, cancel)
	err := request()
	if !timer.Stop() {
		h.isUnresponsive.Store(true)
		return ErrUnresponsive
	}
	if ctx.Err() == nil {
		h.isUnresponsive.Store(false)
	}
	return err
}

// IsUnresponsive reports whether the tier has let a read time out and has not answered since.
// Background work skips such a tier, so that it does not delay the others.
func (c *Client) IsUnresponsive() bool { return c.health.isUnresponsive.Load() }

// Probe reads a missing object. Only a tier that is up, accepts the credentials and lets
// them tell a missing object from a denied one answers NoSuchKey.
func (c *Client) Probe(ctx context.Context, clusterID string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	object := clusterID + "/" + ProbeObjectName
	err := c.health.awaitResponse(ctx, cancel, func() error {
		output, err := c.s3.GetObject(ctx, &s3.GetObjectInput{Bucket: &c.config.Bucket, Key: c.formatKey(object)})
		if err == nil {
			return output.Body.Close()
		}
		return ignoreCode(err, "NoSuchKey")
	})
	if hasCode(err, "AccessDenied") {
		err = errors.Join(errors.New("the credentials lack s3:GetObject or s3:ListBucket"), err)
	}
	return c.wrapError("probe", object, err)
}
