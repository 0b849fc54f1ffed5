cmake_minimum_required(VERSION 3.25)
project(pipesort VERSION 0.6.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")

set(PIPESORT_SANITIZER "" CACHE STRING "Value for -fsanitize=, such as address,undefined or thread")
if(PIPESORT_SANITIZER)
  add_compile_options(-fsanitize=${PIPESORT_SANITIZER} -fno-sanitize-recover=all -fno-omit-frame-pointer -O1)
  add_link_options(-fsanitize=${PIPESORT_SANITIZER})
  # Instrumented code gives GCC 12 false positives in std::regex, and Asio has fences that ThreadSanitizer ignores.
  add_compile_options(-Wno-maybe-uninitialized -Wno-tsan)
endif()
if(PIPESORT_SANITIZER STREQUAL thread)
  # This macro changes the layout of protobuf's map fields, which would then differ from that in libprotobuf.
  add_compile_options(-U__SANITIZE_THREAD__ -D_GLIBCXX_TSAN=1)
endif()

find_package(Threads REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(Protobuf REQUIRED)
find_package(spdlog REQUIRED)
find_package(ZLIB REQUIRED)
find_package(GTest REQUIRED)
find_package(benchmark REQUIRED)
find_package(prometheus-cpp REQUIRED)
find_package(pegtl 3 REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
pkg_check_modules(highway REQUIRED IMPORTED_TARGET libhwy-contrib libhwy)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
pkg_check_modules(pugixml REQUIRED IMPORTED_TARGET pugixml)
# Only its headers are used: src/net/s3/curl_library.cpp loads it on demand.
pkg_check_modules(curl REQUIRED libcurl>=7.85)
pkg_check_modules(fuse REQUIRED IMPORTED_TARGET fuse3)
pkg_check_modules(toml REQUIRED IMPORTED_TARGET tomlplusplus)

file(GLOB proto_files CONFIGURE_DEPENDS proto/*.proto)
add_library(pipesort_proto STATIC ${proto_files})
protobuf_generate(TARGET pipesort_proto IMPORT_DIRS ${CMAKE_SOURCE_DIR} PROTOC_OUT_DIR ${CMAKE_BINARY_DIR})
target_include_directories(pipesort_proto SYSTEM PUBLIC ${CMAKE_BINARY_DIR})
target_link_libraries(pipesort_proto PUBLIC protobuf::libprotobuf)
set_target_properties(pipesort_proto PROPERTIES UNITY_BUILD OFF)

# Compiling the files of a layer in batches parses their headers once, which halves the build time. Names in anonymous
# namespaces must therefore be unique within a layer. clang-tidy checks each file alone, and finds missing includes.
option(CMAKE_UNITY_BUILD "Compile source files in batches" ON)
set(CMAKE_UNITY_BUILD_BATCH_SIZE 12)
# <linux/tcp.h> conflicts with the <netinet/tcp.h> of Asio.
set_source_files_properties(src/net/transport/transfer_sampler.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
# A macro of <intel-ipsec-mb.h> renames SHA1() of OpenSSL.
set_source_files_properties(src/net/security/aes_gcm.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
# GCC takes the files of a batch for headers, and so reports subobject-linkage for their anonymous namespaces.
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -Wno-subobject-linkage -Werror)
include_directories(src)
set_source_files_properties(src/util/version.cpp PROPERTIES COMPILE_DEFINITIONS PIPESORT_VERSION="${PROJECT_VERSION}")
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  # Without this flag a prefetch for writing is compiled as one for reading. Older CPUs execute it as a no-op.
  set_source_files_properties(src/sort/partition/partitioner.cpp src/sort/runs/packed_block.cpp
                              src/sort/runs/record_sorter.cpp src/net/security/tls_record.cpp
                              PROPERTIES COMPILE_OPTIONS -mprfchw)
endif()
# At -O2, GCC 12 otherwise vectorizes only loops whose iteration count it knows.
set_property(SOURCE src/record/tally.cpp src/sort/merge/packed_sorter.cpp src/sort/runs/record_sorter.cpp
             APPEND PROPERTY COMPILE_OPTIONS -ftree-vectorize)
enable_testing()
include(GoogleTest)
add_custom_target(test_programs)
set(discovery_options DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 NO_PRETTY_VALUES)
# These tests take 20 to 140 s each under ThreadSanitizer, so CTest starts them first.
set(long_tests "*HistoryTest.*:*ScaleTest.*:FairQueueTest.*")

# Defines library pipesort_<layer> from src/<layer>, and test program <layer>_test from tests/unit/<layer>.
# The remaining arguments are the libraries that the layer may use.
function(add_layer layer)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS src/${layer}/*.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  add_library(pipesort_${layer} STATIC ${sources})
  target_link_libraries(pipesort_${layer} PUBLIC ${ARGN})
  file(GLOB_RECURSE test_sources CONFIGURE_DEPENDS tests/unit/${layer}/*.cpp)
  add_executable(${layer}_test ${test_sources})
  target_include_directories(${layer}_test PRIVATE tests/unit)
  target_link_libraries(${layer}_test PRIVATE pipesort_${layer} GTest::gmock GTest::gtest_main)
  add_dependencies(test_programs ${layer}_test)
  gtest_discover_tests(${layer}_test ${discovery_options} TEST_FILTER ${long_tests} PROPERTIES COST 1000)
  gtest_discover_tests(${layer}_test ${discovery_options} TEST_FILTER -${long_tests})
endfunction()

file(GLOB_RECURSE source_files CONFIGURE_DEPENDS src/*.h src/*.cpp)
add_custom_command(OUTPUT layers.stamp DEPENDS ${source_files} scripts/check-layers.cmake COMMENT "Checking layers"
  COMMAND ${CMAKE_COMMAND} -P ${CMAKE_SOURCE_DIR}/scripts/check-layers.cmake COMMAND ${CMAKE_COMMAND} -E touch layers.stamp)
add_custom_target(check_layers DEPENDS layers.stamp)

add_layer(util pipesort_proto spdlog::spdlog Threads::Threads PkgConfig::toml PkgConfig::isal)
add_layer(io pipesort_util)
add_layer(record pipesort_io PkgConfig::zstd taocpp::pegtl ZLIB::ZLIB)
add_layer(sort pipesort_record pipesort_io PkgConfig::highway)
add_layer(net pipesort_io OpenSSL::SSL PkgConfig::pugixml ${CMAKE_DL_LIBS})
# Asio 1.22 picks its allocator by a macro that depends on include order, so files could mix new with free.
target_compile_definitions(pipesort_net PUBLIC ASIO_DISABLE_STD_ALIGNED_ALLOC)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  find_library(ipsec_mb_library IPSec_MB REQUIRED)
  target_link_libraries(pipesort_net PRIVATE ${ipsec_mb_library})
endif()
add_layer(exchange pipesort_net)
add_layer(storage pipesort_record pipesort_io pipesort_net)
add_layer(plan pipesort_sort pipesort_exchange pipesort_storage)
add_layer(catalog pipesort_net PkgConfig::httplib)
add_layer(worker pipesort_storage pipesort_plan)
add_layer(coordinator pipesort_catalog pipesort_plan pipesort_storage prometheus-cpp::core)
# The simulation drives the worker's state machines too.
target_link_libraries(coordinator_test PRIVATE pipesort_worker)
add_layer(client pipesort_storage PkgConfig::httplib PkgConfig::fuse)
add_layer(cli pipesort_client pipesort_coordinator pipesort_worker)

add_executable(pipesort src/cli/commands/main.cpp)
target_link_libraries(pipesort PRIVATE pipesort_cli)
add_dependencies(pipesort check_layers)

# Arrow's build has its own protobuf, so this program links nothing of pipesort.
set(PIPESORT_ARROW_PREFIX "" CACHE PATH "The installation of Arrow and Parquet with which to build pipesort-parquet")
if(PIPESORT_ARROW_PREFIX)
  file(GLOB parquet_helper_sources CONFIGURE_DEPENDS src/parquet_helper/*.cpp)
  add_executable(pipesort-parquet ${parquet_helper_sources})
  target_include_directories(pipesort-parquet SYSTEM PRIVATE ${PIPESORT_ARROW_PREFIX}/include)
  target_link_directories(pipesort-parquet PRIVATE ${PIPESORT_ARROW_PREFIX}/lib)
  target_link_libraries(pipesort-parquet PRIVATE parquet arrow Threads::Threads)
  set_target_properties(pipesort-parquet PROPERTIES BUILD_RPATH_USE_ORIGIN ON)
endif()

file(GLOB power_loss_sources CONFIGURE_DEPENDS tests/unit/power_loss/*.cpp)
add_executable(power_loss_test ${power_loss_sources} tests/unit/catalog/etcd_process.cpp)
target_include_directories(power_loss_test PRIVATE tests/unit)
target_link_libraries(power_loss_test PRIVATE pipesort_cli GTest::gtest_main)
set_source_files_properties(tests/unit/power_loss/power_loss_test.cpp PROPERTIES
                            COMPILE_DEFINITIONS PIPESORT_SOURCE_DIRECTORY="${CMAKE_SOURCE_DIR}/src")
add_dependencies(test_programs power_loss_test pipesort)
add_test(NAME power_loss_test COMMAND power_loss_test)
# The longest test starts first.
set_tests_properties(power_loss_test PROPERTIES COST 1000)

# Wraps each file of the status page in a string literal, which status_page.cpp includes.
file(GLOB status_page_files CONFIGURE_DEPENDS src/coordinator/server/status_page/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${status_page_files})
foreach(path ${status_page_files})
  cmake_path(GET path FILENAME name)
  file(READ ${path} content)
  file(CONFIGURE OUTPUT status_page/${name}.inc CONTENT "R\"file(@content@)file\"" @ONLY)
endforeach()

# bench/<layer>/<name>.cpp becomes program <name>, linked with that layer.
file(GLOB benchmark_sources CONFIGURE_DEPENDS bench/*/*.cpp)
foreach(source ${benchmark_sources})
  cmake_path(GET source STEM name)
  cmake_path(GET source PARENT_PATH directory)
  cmake_path(GET directory FILENAME layer)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE pipesort_${layer} benchmark::benchmark)
endforeach()
add_dependencies(test_programs catalog_year)
target_link_libraries(disk_server PRIVATE PkgConfig::fuse)
target_sources(catalog_benchmark PRIVATE tests/unit/catalog/etcd_process.cpp)
target_include_directories(catalog_benchmark PRIVATE tests/unit)
