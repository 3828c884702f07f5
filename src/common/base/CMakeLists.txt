strake_library(strake_base Boost::headers fmt::fmt)
