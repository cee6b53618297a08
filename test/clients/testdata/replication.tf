variable "endpoint" { type = string }

provider "aws" {
  s3_use_path_style           = true
  skip_credentials_validation = true
  skip_metadata_api_check     = true
  skip_requesting_account_id  = true
  endpoints {
    s3        = var.endpoint
    s3control = var.endpoint
  }
}

resource "aws_s3_bucket_replication_configuration" "masters" {
  bucket = "masters"
  role   = "arn:aws:iam::000000000000:role/west"
  rule {
    id     = "all"
    status = "Enabled"
    filter {}
    delete_marker_replication { status = "Enabled" }
    destination { bucket = "arn:aws:s3:::copies" }
  }
}
