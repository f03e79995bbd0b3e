# What `lost` means
