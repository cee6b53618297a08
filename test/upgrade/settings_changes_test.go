//go:build released

package upgrade_test

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/devcluster"
)

const (
	changedBucket, changedSecret = "changed", "secret-of-the-upgrade"
	settingsChangeInterval       = 200 * time.Millisecond
)

// settingsChanges changes buckets and keys through each node in turn. A command fails while its node restarts, and is not repeated.
type settingsChanges struct {
	*mixedCluster
	admin *admin.Client
	// These have the acknowledged changes.
	buckets, validKeyIDs, revokedKeyIDs []string
	tagNumber                           int
}

// startSettingsChanges returns a function that ends them, which returns the check that nodes have kept all acknowledged ones.
func (c *mixedCluster) startSettingsChanges() (stop func() func([]*devcluster.Node)) {
	changes, nodes := &settingsChanges{mixedCluster: c, admin: c.ConnectAdmin()}, slices.Clone(c.Nodes)
	_, err := c.ConnectS3(nodes[0]).CreateBucket(c.t.Context(), &s3.CreateBucketInput{Bucket: new(changedBucket)})
	require.NoError(c.t, err)
	ctx, cancel := context.WithCancel(c.t.Context())
	var worker sync.WaitGroup
	c.t.Cleanup(worker.Wait)
	worker.Go(func() {
		for number := 1; ctx.Err() == nil; number++ {
			changes.changeSettings(ctx, nodes[number%len(nodes)], nodes[(number+1)%len(nodes)], number)
			time.Sleep(settingsChangeInterval)
		}
	})
	return func() func([]*devcluster.Node) {
		cancel()
		worker.Wait()
		c.t.Logf("acknowledged %d buckets, %d valid and %d revoked keys", len(changes.buckets), len(changes.validKeyIDs), len(changes.revokedKeyIDs))
		require.NotEmpty(c.t, changes.revokedKeyIDs)
		return changes.requirePreserved
	}
}

// changeSettings changes them through entry, and expects each acknowledged change at once through other.
func (c *settingsChanges) changeSettings(ctx context.Context, entry, other *devcluster.Node, number int) {
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	client, name := c.ConnectS3(entry), fmt.Sprint("changed-", number)
	if _, err := client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: &name}); err == nil {
		c.buckets = append(c.buckets, name)
	}
	tagging := &types.Tagging{TagSet: []types.Tag{{Key: new("number"), Value: new(strconv.Itoa(number))}}}
	if _, err := client.PutBucketTagging(ctx, &s3.PutBucketTaggingInput{Bucket: new(changedBucket), Tagging: tagging}); err == nil {
		c.tagNumber = number
		if read, err := c.readTagNumber(ctx, other); err == nil {
			assert.GreaterOrEqual(c.t, read, number, "%s has missed an acknowledged tag", other.Name)
		}
	}
	isApplied := func(request control.Request) bool {
		request.ID = control.NewOperationID()
		operation, err := c.admin.Execute(ctx, request)
		return err == nil && operation.State == control.OperationApplied
	}
	switch key := (clustermap.AccessKey{ID: name, Secret: changedSecret, Permission: clustermap.PermissionWrite}); {
	case !isApplied(control.Request{Kind: control.KindKeyCreate, Key: key}):
	case number%2 == 0:
		c.validKeyIDs = append(c.validKeyIDs, name)
	case isApplied(control.Request{Kind: control.KindKeyRevoke, Name: name}):
		c.revokedKeyIDs = append(c.revokedKeyIDs, name)
		assert.Error(c.t, c.putObject(ctx, other, name), "%s has served the revoked key %s", other.Name, name)
	}
}

func (c *settingsChanges) readTagNumber(ctx context.Context, node *devcluster.Node) (int, error) {
	output, err := c.ConnectS3(node).GetBucketTagging(ctx, &s3.GetBucketTaggingInput{Bucket: new(changedBucket)})
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(*output.TagSet[0].Value)
}

func (c *settingsChanges) putObject(ctx context.Context, node *devcluster.Node, keyID string) error {
	_, err := c.ConnectS3(node).PutObject(ctx, &s3.PutObjectInput{Bucket: new(changedBucket), Key: &keyID, Body: strings.NewReader(keyID)},
		func(options *s3.Options) {
			options.Credentials = credentials.NewStaticCredentialsProvider(keyID, changedSecret, "")
		})
	return err
}

func (c *settingsChanges) requirePreserved(nodes []*devcluster.Node) {
	ctx, client := c.t.Context(), c.ConnectAdmin()
	for index, name := range c.buckets {
		_, err := c.ConnectS3(nodes[index%len(nodes)]).PutObject(ctx, &s3.PutObjectInput{Bucket: &name, Key: &name})
		require.NoError(c.t, err, name)
	}
	for index, id := range c.validKeyIDs {
		require.NoError(c.t, c.putObject(ctx, nodes[index%len(nodes)], id), id)
	}
	for index, id := range c.revokedKeyIDs {
		require.ErrorContains(c.t, c.putObject(ctx, nodes[index%len(nodes)], id), "InvalidAccessKeyId", id)
		_, err := client.Execute(ctx, control.Request{ID: control.NewOperationID(), Kind: control.KindKeyCreate,
			Key: clustermap.AccessKey{ID: id, Secret: changedSecret, Permission: clustermap.PermissionRead}})
		require.ErrorContains(c.t, err, "cannot be reused")
	}
	number, err := c.readTagNumber(ctx, nodes[0])
	require.NoError(c.t, err)
	require.GreaterOrEqual(c.t, number, c.tagNumber)
}
