package main

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"log"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// The object of an interrupted transition may stay for 30 s plus 16 s per MiB. tierAuditTimeout covers a part of one MiB.
	tierAuditTimeout    = time.Minute
	intentTimeoutPerMiB = 16 * time.Second
)

// runTierAudit requires that, some time after the last write, the tier has exactly one object for each tiered version.
func runTierAudit(o options, c *client) error {
	if o.tierEndpoint == "" {
		return errors.New("--tier is required")
	}
	remote, bodyETags := c.connectToTier(o.tierEndpoint), map[string]string{} // by multipart ETag, and by the name of an object with checksums
	for startTime := time.Now(); ; time.Sleep(2 * time.Second) {
		var tiered []listedVersion
		for _, bucket := range buckets {
			versions, err := c.listVersions(bucket.name, tieredPrefix, 1000)
			if err != nil {
				return err
			}
			for _, v := range versions {
				if v.StorageClass != "COLD" {
					continue
				}
				if v.Key = bucket.name + "/" + v.Key; !o.isEncrypted && strings.Contains(v.ETag, "-") && bodyETags[v.ETag] == "" {
					if bodyETags[v.ETag], err = c.computeBodyETag(v); err != nil {
						return err
					}
				}
				v.ETag = cmp.Or(bodyETags[v.ETag], v.ETag)
				tiered = append(tiered, v)
			}
		}
		objects, err := remote.listVersions(remoteBucket, "", 1000)
		if err != nil {
			return err
		}
		if o.isEncrypted {
			pairBySize(tiered, objects)
		} else if err := remote.removeBlockChecksums(objects, bodyETags); err != nil {
			return err
		}
		if len(tiered) == 0 {
			return fmt.Errorf("no version under the prefix %s is tiered", tieredPrefix)
		}
		found, timeout := compareRemoteObjects(tiered, objects)
		if len(found) == 0 || time.Since(startTime) > timeout {
			printTable("Tier", map[string]int64{"tiered versions": int64(len(tiered)), "remote objects": int64(len(objects))})
			return reportViolations(found)
		}
		log.Printf("waiting for %d differences to end, such as %v", len(found), found[0])
	}
}

// pairBySize replaces each ETag by the size of the encrypted body, whose ETag no client knows. See docs/internals/formats/encryption.md.
func pairBySize(tiered, objects []listedVersion) {
	const headerBytes, segmentBytes, segmentOverheadBytes = 25, 64 << 10, 32
	getStoredSize := func(size int64) int64 {
		return min(size, 1)*headerBytes + size + (size+segmentBytes-1)/segmentBytes*segmentOverheadBytes
	}
	for index, v := range tiered {
		partCount := int64(1) // Each part is a stream, and all but the last have partSize bytes.
		if _, suffix, isMultipart := strings.Cut(strings.Trim(v.ETag, `"`), "-"); isMultipart {
			partCount, _ = strconv.ParseInt(suffix, 10, 64)
		}
		tiered[index].ETag = fmt.Sprint((partCount-1)*getStoredSize(partSize) + getStoredSize(v.Size-(partCount-1)*partSize))
	}
	for index, object := range objects {
		objects[index].ETag = fmt.Sprint(object.Size)
	}
}

// removeBlockChecksums gives each object with block checksums the ETag of its body. See docs/internals/formats/record.md.
// One whose checksums are wrong, or that is deleted meanwhile, pairs with no version.
func (c *client) removeBlockChecksums(objects []listedVersion, bodyETags map[string]string) error {
	const blockBytes, checksumBytes = 64 << 10, 4
	for index, object := range objects {
		if strings.Contains(object.Key, ".crc-") && bodyETags[object.Key] == "" {
			result, err := c.requireSuccess(buildVersionRequest(http.MethodGet, remoteBucket+"/"+object.Key, "", "", ""))
			if result.status == http.StatusNotFound {
				continue
			} else if err != nil {
				return err
			}
			var body []byte
			for frame := range slices.Chunk(result.body, blockBytes+checksumBytes) {
				block := frame[:max(len(frame)-checksumBytes, 0)]
				covered := slices.Concat(binary.BigEndian.AppendUint64([]byte(object.Key), uint64(len(body)/blockBytes)), block)
				if !bytes.Equal(frame[len(block):], binary.BigEndian.AppendUint32(nil, crc32.Checksum(covered, crc32.MakeTable(crc32.Castagnoli)))) {
					body = []byte("wrong checksum in " + object.Key)
					break
				}
				body = append(body, block...)
			}
			bodyETags[object.Key] = fmt.Sprintf(`"%x"`, md5.Sum(body))
		}
		objects[index].ETag = cmp.Or(bodyETags[object.Key], object.ETag)
	}
	return nil
}

// computeBodyETag returns the ETag of a single PUT of a version's body.
func (c *client) computeBodyETag(v listedVersion) (string, error) {
	result, err := c.requireSuccess(buildVersionRequest(http.MethodGet, v.Key, v.VersionID, "", ""))
	return fmt.Sprintf(`"%x"`, md5.Sum(result.body)), err
}

// compareRemoteObjects pairs versions with objects by the ETags of their bodies, because an object's name is random.
// timeout is the time after the last write by which the first of the violations must have ended.
func compareRemoteObjects(tiered, objects []listedVersion) (found violations, timeout time.Duration) {
	timeout = math.MaxInt64
	reportUnpaired := func(rule string, versions, counterparts []listedVersion, timeoutPerMiB time.Duration) {
		unpairedCounts := map[string]int{}
		for _, v := range counterparts {
			unpairedCounts[v.ETag]++
		}
		for _, v := range versions {
			if unpairedCounts[v.ETag]--; unpairedCounts[v.ETag] < 0 {
				found.addf(rule, v.Key, "version %s with ETag %s and %d bytes, written at %s", v.VersionID, v.ETag, v.Size, v.LastModified)
				timeout = min(timeout, tierAuditTimeout+time.Duration(v.Size>>20)*timeoutPerMiB)
			}
		}
	}
	reportUnpaired("missing-remote-object", tiered, objects, 0)
	reportUnpaired("leaked-remote-object", objects, tiered, intentTimeoutPerMiB)
	return found, timeout
}
