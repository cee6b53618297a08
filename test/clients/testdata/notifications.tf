variable "endpoint" { type = string }
variable "suffix" { type = string }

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

resource "aws_s3_bucket_notification" "masters" {
  bucket = "masters"
  queue {
    queue_arn     = "arn:aws:sqs:us-east-1:000000000000:hook"
    events        = ["s3:ObjectCreated:*", "s3:ObjectRestore:Completed"]
    filter_prefix = "terraform/"
    filter_suffix = var.suffix
  }
  queue {
    id        = "expired"
    queue_arn = "arn:aws:sqs:us-east-1:000000000000:hook"
    events    = ["s3:LifecycleExpiration:*"]
  }
}
