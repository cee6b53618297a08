package control

import (
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
)

// To its peers, a copy of a node's drives at another address looks like a node that has moved. Only the operator can
// tell them apart, so a node takes a new address only with a permission that `node readdress` has left on its drives.

// ErrAddressChanged means that the map has another address for this node, and that the operator has not permitted the change.
var ErrAddressChanged = errors.New("the server's address differs from its node's")

// addressPermissionPrefix and the escaped address name an empty file beside nodeStateFile.
// The server only lists and removes it, so another user may have created it.
const addressPermissionPrefix = "readdress-"

// isIdentityError reports whether err means that this process must stop acting as its node.
func isIdentityError(err error) bool {
	return errors.Is(err, ErrDuplicateNode) || errors.Is(err, ErrAddressChanged)
}

// PermitAddress lets the node of a drive move to address. It returns fs.ErrNotExist if the drive belongs to no node.
func PermitAddress(filesystem drive.FS, address string) error {
	names, err := filesystem.List(path.Dir(nodeStateFile))
	if err == nil && !slices.Contains(names, path.Base(nodeStateFile)) {
		err = fs.ErrNotExist
	}
	if err != nil {
		return err
	}
	if err := removeAddressPermissions(filesystem); err != nil {
		return err
	}
	file, err := filesystem.Open(path.Join(path.Dir(nodeStateFile), getPermissionName(address)), drive.Create)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), filesystem.SyncDirectory(path.Dir(nodeStateFile)))
}

func getPermissionName(address string) string {
	return addressPermissionPrefix + url.QueryEscape(address)
}

func removeAddressPermissions(filesystem drive.FS) error {
	directory := path.Dir(nodeStateFile)
	names, err := filesystem.List(directory)
	for _, name := range names {
		if strings.HasPrefix(name, addressPermissionPrefix) {
			err = errors.Join(err, filesystem.Remove(path.Join(directory, name)), filesystem.SyncDirectory(directory))
		}
	}
	return err
}

// addressChange decides whether this process may run at its address.
type addressChange struct {
	agentPart
	isPermitted    atomic.Bool
	vacatedAddress atomic.Pointer[string] // the map's, once no other process has answered there
}

func (c *addressChange) loadPermission() {
	for _, local := range c.agent.listWorkingDrives() {
		// Without the permission the node is refused, with an error that names the command.
		if names, _ := local.FS.List(path.Dir(nodeStateFile)); slices.Contains(names, getPermissionName(c.config.Address)) {
			c.isPermitted.Store(true)
		}
	}
}

// checkAddress returns an error unless m has this process's address for node id, or the process may claim it.
func (c *addressChange) checkAddress(m *clustermap.Map, id clustermap.NodeID) error {
	node := m.GetNode(id)
	if node == nil || node.Address == c.config.Address {
		return nil
	}
	if c.agent.isOtherProcessRunning(c.ctx, m, node, c.agent.reporter.incarnation) {
		c.vacatedAddress.Store(nil)
		return fmt.Errorf("%w: node %s is running at %s, and the server at %s has a copy of its drives; run only one of them",
			ErrDuplicateNode, node.Name, node.Address, c.config.Address)
	}
	if !c.isPermitted.Load() {
		return fmt.Errorf("%w: node %s is at %s, and this server is at %s; if the node has moved here, and no server will run "+
			"on a copy of its drives, run `poolstore node readdress` with this server's options and start it again",
			ErrAddressChanged, node.Name, node.Address, c.config.Address)
	}
	c.vacatedAddress.Store(new(node.Address))
	return nil
}

// mayClaimAddress reports whether m has this process's address, or one that checkAddress has found vacated.
func (c *addressChange) mayClaimAddress(m *clustermap.Map) bool {
	if c.config.Transport.GetDuplicateError() != nil {
		return false
	}
	node, vacated := m.GetNode(c.agent.GetNodeID()), c.vacatedAddress.Load()
	return node == nil || node.Address == c.config.Address || vacated != nil && *vacated == node.Address
}

// finishChange ends the permission once m, which the leader has just confirmed, has the address.
// These drives could otherwise take the address back after the node has moved on with a copy of them.
func (c *addressChange) finishChange(m *clustermap.Map) {
	node := m.GetNode(c.agent.GetNodeID())
	if node == nil || node.Address != c.config.Address || !c.isPermitted.Swap(false) {
		return
	}
	c.vacatedAddress.Store(nil)
	for _, local := range c.agent.listWorkingDrives() {
		c.agent.workers.Go(func() {
			_, err := callDrive(&c.agent.driveCalls, "readdress "+local.UUID, func() (struct{}, error) {
				return struct{}{}, removeAddressPermissions(local.FS)
			})
			if err != nil {
				c.config.Logger.Warn("cannot remove the file of `node readdress`", "drive", local.Path, "error", err)
			}
		})
	}
}
