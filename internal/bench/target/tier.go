package target

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/bench/s3client"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// TierName is the storage class of a Tier.
	TierName = "COLD"
	// TierPortCount is the number of ports that a Tier takes from Config.BasePort on.
	TierPortCount = 2 * tierNodeCount

	tierNodeCount     = 3
	tierBucket        = "cold"
	transitionTimeout = time.Minute
)

// Tier is a second, small poolstore cluster that serves as a remote tier.
type Tier struct{ *Poolstore }

// StartTier starts a tier with config's Binary, Directory and BasePort.
func StartTier(ctx context.Context, config Config) (*Tier, error) {
	config.Pools, config.Nodes, config.SetSize, config.Parity = 1, tierNodeCount, tierNodeCount, 1
	cluster, err := StartPoolstore(ctx, config)
	if err != nil {
		return nil, err
	}
	conn := s3client.NewConn(s3client.Endpoint{Address: cluster.GetNodes()[0].Endpoint}, cluster.GetCredentials(),
		time.Minute)
	defer conn.Close()
	if _, err := conn.Exchange(s3client.Request{Method: http.MethodPut, Bucket: tierBucket}, ""); err != nil {
		return nil, errors.Join(fmt.Errorf("create the tier's bucket: %w", err), cluster.Close())
	}
	return &Tier{cluster}, nil
}

// StoreVersions creates the session's bucket, loads it and takes a snapshot. If
// tier is not nil, it adds the tier through cli and waits for the transitions.
func StoreVersions(
	ctx context.Context, session *bench.Session, versionCount int64, cli *CLI, tier *Tier,
) (*bench.Result, error) {
	if tier != nil {
		credentials := tier.GetCredentials()
		environment := []string{
			"POOLSTORE_TIER_ACCESS_KEY=" + credentials.AccessKey,
			"POOLSTORE_TIER_SECRET_KEY=" + credentials.SecretKey,
		}
		if _, err := cli.runWithEnvironment(
			ctx, environment, "tier", "add", TierName, "--url", "http://"+tier.GetNodes()[0].Endpoint, "--bucket",
			tierBucket,
		); err != nil {
			return nil, err
		}
	}
	if err := session.CreateBucket(ctx); err != nil {
		return nil, err
	}
	result, err := session.Load(ctx, versionCount)
	if err == nil && tier != nil {
		err = transitionVersions(ctx, session, cli, result.TieredCount)
	}
	if err != nil {
		return result, err
	}
	return result, session.Snapshot(ctx)
}

func transitionVersions(ctx context.Context, session *bench.Session, cli *CLI, expectedCount int64) error {
	_, err := cli.Run(ctx, "lifecycle", "scan")
	for tieredCount := int64(0); err == nil && tieredCount < expectedCount; {
		err = RetryUntil(ctx, transitionTimeout, func() error {
			if err := wait.Sleep(ctx, 2*time.Second); err != nil {
				return err
			}
			counts, err := session.CountVersions(ctx)
			if err == nil && counts.TieredCount == tieredCount {
				err = fmt.Errorf("transitions stalled at %d of %d versions", tieredCount, expectedCount)
			}
			tieredCount = counts.TieredCount
			return err
		})
	}
	return err
}
