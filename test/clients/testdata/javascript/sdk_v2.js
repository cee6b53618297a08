// The calls of client.js in aws-sdk-js v2.
const AWS = require("aws-sdk");

function connect(Bucket, options) {
  const client = new AWS.S3({ endpoint: process.env.AWS_ENDPOINT_URL, s3ForcePathStyle: true, ...options });
  return {
    call: (operation, parameters) => client[operation]({ Bucket, ...parameters }).promise(),
    upload: (parameters) => client.upload({ Bucket, ...parameters }).promise(),
    download: async (parameters) => (await client.getObject({ Bucket, ...parameters }).promise()).Body,
    presign: (operation, parameters) => client.getSignedUrlPromise(operation, { Bucket, ...parameters }),
    presignForm: async (key) => client.createPresignedPost({ Bucket, Fields: { key } }),
  };
}

// It presigns with SigV2 by default in us-east-1, and with SigV4 in newer regions.
module.exports = (bucket) => [connect(bucket), connect(bucket, { signatureVersion: "v4" })];
