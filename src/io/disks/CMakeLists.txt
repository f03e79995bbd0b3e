ferry_library(ferry_disks base_digests.cc disk_files.cc named_copy.cc pools.cc LINKS ferry_migration)

ferry_test(disks_test named_copy_test.cc pools_test.cc LINKS ferry_disks)
