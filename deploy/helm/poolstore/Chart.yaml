apiVersion: v2
name: poolstore
description: A versioned, erasure-coded S3 store whose pools are added, rebalanced and retired under traffic
type: application
version: 0.1.0
kubeVersion: ">=1.25.0-0"
