package miniodrive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/tinylib/msgp/msgp"

	"github.com/poolstore/poolstore/internal/importer/keylist"
	"github.com/poolstore/poolstore/internal/record"
)

// An xl.meta file has this layout. Everything after its first 8 bytes is MessagePack.
//
//	"XL2 " major(2) minor(2)       little-endian
//	bin {
//	    uint uint                  the format versions of the two parts of each version
//	    count
//	    {bin(summary) bin(version)}...
//	}
//	uint32                         the low bits of the XXH64 of that bin's content
//	bodies of small versions
//
// MinIO's design notes describe older files, which have the map {"Versions": [version...]} instead. That is
// accepted with or without the outer bin.
// A version is the map {"Type": ..., "V2Obj" | "DelObj" | "V1Obj": {...}}. Its summary is not used here.
const (
	fileSignature   = "XL2 "
	fileHeaderBytes = 8
	// checksumMinorVersion is the first one that is known to have the checksum.
	checksumMinorVersion = 3
	// firstReadBytes holds the metadata of about 10 versions, so most keys need one read.
	firstReadBytes = 4 << 10
	// maxMetadataBytes holds a million versions of a key, or 1,000 with 10,000 parts each.
	maxMetadataBytes = 512 << 20
	// freeVersionField marks the record of a deleted version whose tiered body MinIO has yet to delete.
	freeVersionField = "x-minio-internal-free-version"
)

// readMetadata returns the start of an xl.meta file, without most of the bodies that follow its metadata.
func readMetadata(file io.Reader) ([]byte, error) {
	var content bytes.Buffer
	content.Grow(firstReadBytes + bytes.MinRead)
	if _, err := io.CopyN(&content, file, firstReadBytes); err != nil {
		if err == io.EOF {
			err = nil
		}
		return content.Bytes(), err
	}
	expectedBytes := int64(maxMetadataBytes)
	if length, rest, err := msgp.ReadBytesHeader(content.Bytes()[fileHeaderBytes:]); err == nil {
		expectedBytes = min(expectedBytes, int64(firstReadBytes-len(rest))+int64(length)+msgp.Uint32Size)
	}
	_, err := content.ReadFrom(io.LimitReader(file, expectedBytes-firstReadBytes))
	return content.Bytes(), err
}

// parseMetadata returns the versions in an xl.meta file, in its order. Each Quorum is the version's number of data shards, or zero.
func parseMetadata(content []byte) ([]keylist.Version, error) {
	if len(content) < fileHeaderBytes || string(content[:len(fileSignature)]) != fileSignature {
		return nil, errors.New("it does not begin with the signature of xl.meta")
	}
	major, minor, body := binary.LittleEndian.Uint16(content[4:]), binary.LittleEndian.Uint16(content[6:]), content[fileHeaderBytes:]
	if string(content[4:fileHeaderBytes]) == "1   " { // the first format has its version as text
		major, minor = 1, 0
	}
	if major != 1 {
		return nil, fmt.Errorf("its format version %d.%d is unknown", major, minor)
	}
	if msgp.NextType(body) == msgp.BinType || minor >= checksumMinorVersion {
		inner, rest, err := msgp.ReadBytesZC(body)
		if err != nil {
			return nil, err
		}
		if expected, _, err := msgp.ReadUint32Bytes(rest); minor >= checksumMinorVersion && (err != nil || expected != uint32(xxhash.Sum64(inner))) {
			return nil, errors.New("its checksum is missing or wrong")
		}
		body = inner
	}
	var p metadataParser
	var err error
	if msgp.NextType(body) == msgp.MapType {
		_, err = parseMap(body, map[string]valueParser{"Versions": p.parseVersionArray})
	} else {
		err = p.parseSummarizedVersions(body)
	}
	if err == nil && len(p.versions) == 0 {
		err = errors.New("it has no versions")
	}
	return p.versions, err
}

// valueParser consumes one MessagePack value, and returns the rest of data.
type valueParser func(data []byte) (rest []byte, err error)

// parseMap passes the values of a map to the parsers of their keys, and skips the others. It takes nil for an empty map.
func parseMap(data []byte, parsers map[string]valueParser) ([]byte, error) {
	if msgp.IsNil(data) {
		return msgp.ReadNilBytes(data)
	}
	count, data, err := msgp.ReadMapHeaderBytes(data)
	for ; count > 0 && err == nil; count-- {
		var key []byte
		if key, data, err = msgp.ReadMapKeyZC(data); err != nil {
			break
		}
		if parse := parsers[string(key)]; parse != nil && !msgp.IsNil(data) {
			data, err = parse(data)
		} else {
			data, err = msgp.Skip(data)
		}
	}
	return data, err
}

type metadataParser struct{ versions []keylist.Version }

func (p *metadataParser) parseVersionArray(data []byte) ([]byte, error) {
	count, data, err := msgp.ReadArrayHeaderBytes(data)
	for ; count > 0 && err == nil; count-- {
		data, err = p.parseVersion(data)
	}
	return data, err
}

func (p *metadataParser) parseSummarizedVersions(data []byte) (err error) {
	var count int64 // the third number
	for index := 0; index < 3 && err == nil; index++ {
		count, data, err = msgp.ReadInt64Bytes(data)
	}
	for ; count > 0 && err == nil; count-- {
		var encoded []byte
		if _, data, err = msgp.ReadBytesZC(data); err == nil {
			encoded, data, err = msgp.ReadBytesZC(data)
		}
		if err == nil {
			_, err = p.parseVersion(encoded)
		}
	}
	return err
}

func (p *metadataParser) parseVersion(data []byte) ([]byte, error) {
	var version keylist.Version
	fields := map[string]valueParser{
		"ID": func(data []byte) ([]byte, error) {
			var id [16]byte
			data, err := msgp.ReadExactBytes(data, id[:])
			if version.ID = record.NullVersionID; id != [16]byte{} {
				version.ID = fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:])
			}
			return data, err
		},
		"MTime": func(data []byte) ([]byte, error) {
			nanoseconds, data, err := msgp.ReadInt64Bytes(data)
			version.ModTime = time.Unix(0, nanoseconds).UTC()
			return data, err
		},
		"EcM": func(data []byte) ([]byte, error) {
			dataShards, data, err := msgp.ReadUint8Bytes(data)
			version.Quorum = int(dataShards)
			return data, err
		},
		"MetaSys": func(data []byte) ([]byte, error) {
			return parseMap(data, map[string]valueParser{freeVersionField: func(data []byte) ([]byte, error) {
				version.IsFree = version.IsMarker
				return msgp.Skip(data)
			}})
		},
	}
	data, err := parseMap(data, map[string]valueParser{
		"V2Obj": func(data []byte) ([]byte, error) { return parseMap(data, fields) },
		"DelObj": func(data []byte) ([]byte, error) {
			version.IsMarker = true
			return parseMap(data, fields)
		},
		"V1Obj": func(data []byte) ([]byte, error) { // from before MinIO had versions
			version.ID = record.NullVersionID
			return msgp.Skip(data)
		},
	})
	if p.versions = append(p.versions, version); err == nil && version.ID == "" {
		err = fmt.Errorf("its version %d has an unknown type or no ID", len(p.versions))
	}
	return data, err
}
