package s3api

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/record"
)

func TestLifecycleRuleThatCouldWidenIsRefused(t *testing.T) {
	const expiration = "<Expiration><Days>1</Days></Expiration>"
	gateway := newTestGateway(Config{})
	for _, content := range []string{
		expiration,
		"<Prefix>tmp/</Prefix><Prefix></Prefix>" + expiration,
		"<Filter><Prefix>tmp/</Prefix><Prefix/></Filter>" + expiration,
		"<Filter><Prefix>tmp/</Prefix></Filter><Filter><Prefix/></Filter>" + expiration,
		"<Filter>tmp/</Filter>" + expiration,
		"<Filter><Prefix><Value>tmp/</Value></Prefix></Filter>" + expiration,
		"<Filter><And/></Filter>" + expiration,
		"<Filter><And><And><Prefix>tmp/</Prefix></And></And></Filter>" + expiration,
		"<Filter><ObjectSizeGreaterThan/></Filter>" + expiration,
		"<Filter><Tag><Key>a</Key><value>b</value></Tag></Filter>" + expiration,
		"<Filter/><Status>Disabled</Status>" + expiration,
		"<Filter/><Expiration><Days>999</Days><Days>1</Days></Expiration>",
		"<Filter/><Transition><Days></Days><StorageClass>COLD</StorageClass></Transition>",
		"<Filter/><NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays><NewerNoncurrentVersions/>" +
			"</NoncurrentVersionExpiration>",
		"<Filter/><AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation><Prefix>tmp/</Prefix>" +
			"</AbortIncompleteMultipartUpload>",
	} {
		response := gateway.sendAsAdmin(http.MethodPut, "/videos?lifecycle",
			wrapLifecycleRule(content+"<Status>Enabled</Status>"))
		require.Equal(t, "MalformedXML", getErrorCode(t, response), content)
	}
	require.Empty(t, gateway.GetSettings().GetBucket("videos").Lifecycle)
}

func TestDocumentThatCouldWidenIsRefused(t *testing.T) {
	gateway := newTestGateway(Config{})
	for _, example := range configurationExamples[:2] { // enables Object Lock
		require.Empty(t,
			getErrorCode(t, gateway.sendAsAdmin(http.MethodPut, "/videos?"+example.subresource, example.document)))
	}
	const part = "<PartNumber>1</PartNumber><ETag>a</ETag>"
	complete := "/videos/key?uploadId=" + record.Sequence{Epoch: 1, Position: 1}.FormatID()
	for _, test := range []struct{ method, target, body string }{
		{"POST", "/videos?delete", "<Delete><Object><Key>a</Key><Key>b</Key></Object></Delete>"},
		{"POST", "/videos?delete", "<Delete><Object><Key>a</Key><ETag>e</ETag><ETag/></Object></Delete>"},
		{"POST", "/videos?delete", "<Delete><Object><Key>a<b>c</b></Key></Object></Delete>"},
		{"POST", "/videos?delete", "<Delete><Object><Key>a</Key></Object><VersionId>null</VersionId></Delete>"},
		{"POST", "/videos?delete", "<Delete><Object><Key>a</Key></Object></Delete><Delete/>"},
		{"POST", "/videos?delete", "<Delete><Object><Key>a</Key></Object>"},
		{"POST", complete, "<CompleteMultipartUpload><Part>" + part + "</Part><part/></CompleteMultipartUpload>"},
		{"POST", complete, "<CompleteMultipartUpload><Part>" + part + part + "</Part></CompleteMultipartUpload>"},
		{"POST", complete,
			"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber></Part></CompleteMultipartUpload>"},
		{"POST", complete, "<CompleteMultipartUpload><Part>" + part +
			"<ChecksumCRC>a</ChecksumCRC></Part></CompleteMultipartUpload>"},
		{"POST", "/videos/key?restore", "<RestoreRequest><Days>30</Days><Days>1</Days></RestoreRequest>"},
		{"PUT", "/videos/key?tagging", "<Tagging/>"},
		{"PUT", "/videos/key?tagging", "<Tagging><TagSet><tag/></TagSet></Tagging>"},
		{"PUT", "/videos/key?legal-hold", "<LegalHold><Status>ON</Status><Status>OFF</Status></LegalHold>"},
		{"PUT", "/videos/key?retention", "<Retention>COMPLIANCE</Retention>"},
		{"PUT", "/videos/key?retention", "<Retention><Mode>COMPLIANCE</Mode><Mode/></Retention>"},
		{"PUT", "/videos?object-lock", strings.ReplaceAll(configurationExamples[1].document, "Rule>", "rule>")},
		{"PUT", "/videos?versioning",
			"<VersioningConfiguration><Status>Enabled</Status><Status>Suspended</Status></VersioningConfiguration>"},
		{"PUT", "/videos?cors", strings.ReplaceAll(corsExample, "MaxAgeSeconds", "MaxAge")},
		{"PUT", "/videos?acl", "<AccessControlPolicy><Grant/></AccessControlPolicy>"},
		{"PUT", "/new-bucket", "<CreateBucketConfiguration><ObjectLockEnabled/></CreateBucketConfiguration>"},
	} {
		require.Equal(t, "MalformedXML", getErrorCode(t, gateway.sendAsAdmin(test.method, test.target, test.body)),
			test.body)
	}
}

func TestDocumentAsEditorsSaveItIsAccepted(t *testing.T) {
	document := "\ufeff<?xml version=\"1.0\" encoding=\"UTF-8\"?>\r\n<!-- note -->\r\n" +
		"<s3:Tagging xmlns:s3=\"" + xmlNamespace + "\">\r\n\t<s3:TagSet/>\r\n</s3:Tagging>\r\n"
	require.Empty(t, getErrorCode(t, newTestGateway(Config{}).sendAsAdmin(http.MethodPut, "/videos?tagging", document)))
}

func TestEmptyElementOfABatchDeleteDeletesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		gateway.requireSuccess(t, http.MethodPut, "/videos/key", "body")
		for _, element := range []string{"<VersionId/>", "<ETag/>", "<Size/>", "<LastModifiedTime/>"} {
			document := "<Delete><Object><Key>key</Key>" + element + "</Object></Delete>"
			response := gateway.requireSuccess(t, http.MethodPost, "/videos?delete", document)
			require.Contains(t, response.Body.String(), "<Code>InvalidArgument</Code>")
			gateway.requireSuccess(t, http.MethodHead, "/videos/key", "")
		}
	})
}

func TestChecksumElementStaysInTheNamespaceOfItsDocument(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		gateway.requireSuccess(t, http.MethodPut, "/videos/key", "body")
		response := gateway.sendAsAdmin(http.MethodPut, "/videos/copy", "", "X-Amz-Copy-Source", "/videos/key", "X-Amz-Checksum-Algorithm", "CRC32")
		require.Contains(t, response.Body.String(), "<ChecksumCRC32>")
	})
}
