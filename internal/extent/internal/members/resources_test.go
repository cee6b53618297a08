package members_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/drivestore"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/extenttest"
	"github.com/poolstore/poolstore/internal/extent/internal/rebuild"
	"github.com/poolstore/poolstore/internal/fault"
)

func TestExhaustedResourceIsNoVerdictOnData(t *testing.T) {
	for name, failure := range map[string]struct {
		operation drivetest.Operation
		err       error
	}{
		"descriptors": {drivetest.OperationOpen, syscall.EMFILE},
		"memory":      {drivetest.OperationRead, syscall.ENOMEM},
		"permission":  {drivetest.OperationOpen, syscall.EACCES},
	} {
		t.Run(name, func(t *testing.T) {
			extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
				writer := c.Writer.NewWriter(t.Context(), extenttest.SetID, extenttest.AllSlots, 0)
				defer writer.Close()
				data := c.GenerateData(1 << 20)
				_, err := writer.Write(data)
				require.NoError(t, err)
				location, err := writer.Finish()
				require.NoError(t, err)
				c.CommitBody(data, location)
				require.NoError(t, c.PackBody(0, 1024))
				descriptor, err := c.Registry.CloseExtent(
					t.Context(),
					extenttest.SetID,
					location[0].Extent,
					base.CloseAtReferencedLength,
				)
				require.NoError(t, err)

				c.SetFaultHooks(func(operation drivetest.Operation, _ string) error {
					if operation == failure.operation {
						return failure.err
					}
					return nil
				})
				require.ErrorIs(t, writer.Verify(), base.ErrUnavailable)
				// The scrub closes the cached descriptor of every shard, so the reads below must open them.
				shardErrors, err := c.Maintainer.ScrubExtent(t.Context(), descriptor, extenttest.SkipPause)
				require.NoError(t, err)
				for member, shardErr := range shardErrors {
					require.Error(t, shardErr)
					require.NotErrorIs(t, shardErr, base.ErrVerificationFailed)
					_, err = c.Maintainer.ListShards(t.Context(), member, 1, descriptor.ID)
					require.Error(t, err)
				}
				for _, body := range c.Bodies {
					_, err = c.Reader.ReadBody(t.Context(), extenttest.SetID, body.Location)
					require.ErrorIs(t, err, base.ErrUnavailable)
				}
				_, err = c.Maintainer.RepairExtent(t.Context(), descriptor, rebuild.RepairAll, extenttest.SkipRepairPause)
				require.ErrorIs(t, err, base.ErrUnavailable)

				c.SetFaultHooks(nil)
				for member, status := range c.Maintainer.GetStatuses(t.Context()) {
					require.NotZero(t, status.Incarnation, "the drive stays in service")
					require.Empty(t, status.Damaged)
					lengths, err := c.Maintainer.ListShards(t.Context(), member, 1, descriptor.ID)
					require.NoError(t, err)
					require.Equal(t, descriptor.Length, lengths[descriptor.ID])
				}
				c.RequireBodies(c.Reader)
			})
		})
	}
}

// inodeLimitedFS reports that its filesystem has no free inode.
type inodeLimitedFS struct{ *drivetest.FS }

func (f inodeLimitedFS) GetUsage() (drive.Usage, error) {
	usage, err := f.FS.GetUsage()
	usage.TotalInodes, usage.AvailableInodes = 100_000, 3
	return usage, err
}

func TestFullDriveIsWrittenAroundAndNamed(t *testing.T) {
	for _, resource := range []string{"bytes", "inodes"} {
		t.Run(resource, func(t *testing.T) {
			extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
				config := drivestore.DriveConfig{Set: extenttest.SetID, Path: "/mnt/full", FS: inodeLimitedFS{c.Drives[1]}}
				if resource == "bytes" {
					c.Drives[1].SetCapacity(0)
					config.FS = c.Drives[1]
				}
				require.NoError(t, c.Servers[1].Attach(config))
				c.PackBodies(20, 1024, 1)
				c.PackBodies(20, 200_000, 2)
				_, err := c.StreamBody(9<<20, nil)
				require.NoError(t, err)
				reports := c.Faults.ListReports()
				require.Len(t, reports, 1)
				require.Equal(t, fault.DriveFull, reports[0].Kind)
				require.Equal(t, "/mnt/full", reports[0].Subject)
				require.Contains(t, reports[0].Cause, resource)
				c.RequireBodiesWithout(0, 2)

				c.Drives[1].SetCapacity(1 << 40)
				if resource == "inodes" {
					require.NoError(
						t,
						c.Servers[1].Attach(drivestore.DriveConfig{Set: extenttest.SetID, Path: config.Path, FS: c.Drives[1]}),
					)
				}
				extenttest.AwaitReconnection()
				require.Empty(t, c.Faults.ListReports())
				location, err := c.StreamBody(1<<20, nil)
				require.NoError(t, err)
				descriptor, _, _ := c.Registry.GetExtent(t.Context(), extenttest.SetID, location[0].Extent)
				require.Len(t, descriptor.Layout.Members, 6)
			})
		})
	}
}

func TestSuspendedJournalsAreTriedWithoutAnUnresponsiveMember(t *testing.T) {
	extenttest.RunStagedCluster(t, 3, 1, func(t *testing.T, c *extenttest.Cluster) {
		c.Crash(extenttest.GetAddress(3))
		c.PackBodies(1, 1<<20, 1)
		set := c.GetWriterSet()
		for _, member := range set.ListMembers() {
			set.SuspendStaging(member)
		}
		selected, _ := set.SelectStagingMembers()
		require.Equal(t, []uint8{0, 1, 2}, selected)
	})
}
