# scripts/measure builds these programs when it needs them.
find_package(CLI11 REQUIRED)
add_executable(roofline EXCLUDE_FROM_ALL roofline.cc)
target_link_libraries(roofline PRIVATE hulmesh_io CLI11::CLI11)

pkg_check_modules(OPEN_MPI QUIET IMPORTED_TARGET ompi-c)
if(OPEN_MPI_FOUND)
  add_executable(mpi_peer EXCLUDE_FROM_ALL mpi_peer.cc)
  target_link_libraries(mpi_peer PRIVATE hulmesh_workload PkgConfig::OPEN_MPI CLI11::CLI11)
  target_compile_definitions(mpi_peer PRIVATE OMPI_SKIP_MPICXX)
  target_compile_options(mpi_peer PRIVATE -O3 -march=native)
endif()
