package objects

import (
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"hash"
	"io"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/record"
)

// Put stores a body and commits it as a version or a part.
func (s *Service) Put(ctx context.Context, request *PutRequest) (result catalog.PutResult, err error) {
	key, err := s.FindKey(ctx, request.EncryptionKey)
	if err != nil {
		return result, err
	}
	ctx, timer, stopTimer := startUploadTimer(ctx, request.Body, cmp.Or(request.ArrivalTime, time.Now()))
	stream := key.NewEncrypter(timer)
	err = s.storeBody(ctx, request.Target, stream, key.GetStoredSize(request.Size), func(body storedBody) (err error) {
		timer.enterStage(stageCommit)
		defer timer.enterStage(stageStore)
		put := catalog.PutRequest{Target: request.Target, Body: body.Body}
		stream.DescribeBody(&put.Immutable, body.size, body.crc)
		put.Immutable.MD5, put.Immutable.Checksum = request.Body.GetDigests()
		result = catalog.PutResult{ETag: put.Immutable.ETag(), Size: put.Immutable.Size, Checksum: put.Immutable.Checksum}
		if !request.Upload.IsZero() {
			put.Immutable.Transform.Key.KMSKeyID = "" // The upload has it.
			result.WriteResult, err = s.PutPart(ctx, &put, request.Upload, request.PartNumber)
			return err
		}
		put.Immutable.Headers, put.Mutable, put.Conditions = request.Headers, request.Mutable, request.Conditions
		if request.selfCopySource != nil {
			result.WriteResult, err = s.PutSelfCopy(ctx, &put, *request.selfCopySource)
			return err
		}
		result.WriteResult, err = s.PutVersion(ctx, &put)
		return err
	})
	if err == nil {
		timer.enterStage(stageCommit)
		err = s.deleteReplacedNullVersions(ctx, request.Target, result.WriteResult)
	}
	stopTimer()
	if err != nil && errors.Is(context.Cause(ctx), errUploadTimeout) && !errors.Is(err, catalog.ErrOutcomeUnknown) {
		err = errUploadTimeout
	}
	timer.logIfSlow(s.logger, request, err)
	return result, err
}

// Copy is Put with a body read from another version. The new version shares no
// bytes with its source, because the two keys move independently. A copy of a key onto
// itself fails with catalog.ErrSourceChanged if request.Source is outdated at the commit.
func (s *Service) Copy(ctx context.Context, request *CopyRequest) (catalog.PutResult, error) {
	source, err := s.OpenBody(ctx, request.Source, request.Offset, request.Size)
	if err != nil {
		return catalog.PutResult{}, err
	}
	put := request.PutRequest
	put.Body = NewBodyReader(source, request.Algorithm)
	if version := request.Source; version.Bucket == put.Bucket && version.Key == put.Key {
		put.selfCopySource = &catalog.SourceCondition{
			Sequence: version.Sequence, Revision: version.Revision, IsLatest: request.IsSourceLatest,
		}
	}
	result, err := s.Put(ctx, &put)
	return result, errors.Join(err, source.Close())
}

func checkCRC(actual, expected uint64) error {
	if actual != expected {
		return fmt.Errorf("%w: CRC %016x, expected %016x", ErrCorruptBody, actual, expected)
	}
	return nil
}

type digestReader struct {
	io.Reader
	algorithm record.ChecksumAlgorithm
	md5       hash.Hash
	checksum  hash.Hash // nil for record.ChecksumNone
}

// NewBodyReader returns a BodyReader that computes the digests of a trusted source.
func NewBodyReader(source io.Reader, algorithm record.ChecksumAlgorithm) BodyReader {
	reader := &digestReader{algorithm: algorithm, md5: md5.New()}
	reader.Reader = io.TeeReader(source, reader.md5)
	if algorithm != record.ChecksumNone {
		reader.checksum = checksum.New(algorithm)
		reader.Reader = io.TeeReader(reader.Reader, reader.checksum)
	}
	return reader
}

func (r *digestReader) GetDigests() (md5Sum [16]byte, value record.Checksum) {
	r.md5.Sum(md5Sum[:0])
	if r.checksum != nil {
		value = record.Checksum{Algorithm: r.algorithm, Value: r.checksum.Sum(nil)}
	}
	return md5Sum, value
}
